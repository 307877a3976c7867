set(LDFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
option(LDFS_STATIC_CXX_LIBRARIES
       "Embed the C++ libraries, so that they cannot conflict with an application's versions" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")

add_compile_options(-g1 -fno-omit-frame-pointer -Wall -Wextra -Werror
                    -Wno-missing-field-initializers)
# Clang 18 changed the mangling of some templates that Debian's Abseil, built with GCC 12, exports.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,Clang>:-fclang-abi-compat=17>)
add_link_options(-fuse-ld=lld-19 LINKER:--as-needed)

if(LDFS_STATIC_CXX_LIBRARIES)
  add_link_options(-static-libstdc++ -static-libgcc -Qunused-arguments LINKER:--exclude-libs,libstdc++.a)
endif()

if(LDFS_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${LDFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${LDFS_SANITIZERS})
endif()
