#!/bin/bash
# Builds build/client/ldfs-client.tar.gz: the command, the mount and the libraries for any Linux
# with glibc 2.28, in any directory. Needs micromamba, which installs the toolchain from conda-forge.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

output_directory=$PWD/build/client
environment=$output_directory/environment
root=$output_directory/root

install_toolchain() {
  local package_list=packaging/client-environment.txt
  ! cmp -s "$package_list" "$environment/package-list" || return 0
  rm -rf "$output_directory"
  micromamba create --yes --prefix "$environment" --override-channels --channel conda-forge \
    --file "$package_list"
  # Only the headers of these are used. conda-forge lacks the first, and allows one MPI at a time.
  ln -s /usr/include/protozero "$environment/include/"
  pkg-config --path mpich ompi-c | xargs ln -s --target-directory "$environment/lib/pkgconfig"
  cp "$package_list" "$environment/package-list"
}

build_and_install() {
  local compiler_prefix
  compiler_prefix=$environment/bin/$(uname -m)-conda-linux-gnu
  PKG_CONFIG_LIBDIR=$environment/lib/pkgconfig \
    cmake --preset release -B "$output_directory/objects" -DBUILD_TESTING=OFF \
    -DCMAKE_C_COMPILER="$compiler_prefix-clang" -DCMAKE_CXX_COMPILER="$compiler_prefix-clang++" \
    -DCMAKE_PREFIX_PATH="$environment" -DLDFS_STATIC_CXX_LIBRARIES=ON \
    -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON
  cmake --build "$output_directory/objects" --target product --parallel "${LDFS_JOBS:-$(nproc)}"
  rm -rf "$root"
  cmake --install "$output_directory/objects" --component client --prefix "$root" --strip >/dev/null
}

# The bundled libraries have a directory of their own, so that an application that puts lib/ on its
# search path keeps its own libstdc++ and OpenSSL. DT_RPATH takes precedence over LD_LIBRARY_PATH.
bundle_libraries() {
  local file files
  mapfile -t files < <(find "$root/bin" "$root/lib" -type f \( -name ldfs -o -name '*.so*' \))
  mkdir "$root/lib/bundled"
  LD_LIBRARY_PATH=$environment/lib ldd "${files[@]}" |
    awk -v prefix="$environment/lib/" 'index($3, prefix) == 1 { print $3 }' | sort -u |
    xargs --delimiter '\n' cp --dereference --target-directory "$root/lib/bundled"
  strip --strip-unneeded "$root"/lib/bundled/*
  for file in "${files[@]}" "$root"/lib/bundled/*; do
    patchelf --force-rpath --set-rpath \
      "\$ORIGIN:\$ORIGIN/$(realpath --relative-to "$(dirname "$file")" "$root/lib/bundled")" "$file"
  done
}

install_package_lists scripts/packages/build.txt
install_packages patchelf
install_toolchain
build_and_install
bundle_libraries
tar --create --gzip --owner 0 --group 0 --file "$output_directory/ldfs-client.tar.gz" \
  --directory "$root" bin include lib share
echo "Wrote $output_directory/ldfs-client.tar.gz"
