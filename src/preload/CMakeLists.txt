# It is loaded into every process of a job, so it depends on libc alone.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(ldfs_preload SHARED ${sources})
target_include_directories(ldfs_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(ldfs_preload PRIVATE -fno-exceptions -fno-rtti -U_FORTIFY_SOURCE)
target_compile_definitions(ldfs_preload PRIVATE LDFS_VERSION="${PROJECT_VERSION}")
target_link_options(ldfs_preload PRIVATE -nostdlib++ -static-libgcc)
# Before glibc 2.34, robust mutexes are in libpthread, and dlsym() is in libdl.
target_link_libraries(ldfs_preload PRIVATE Threads::Threads ${CMAKE_DL_LIBS})

# `ldfs run` finds the hints relative to its own program, in the build tree as when installed.
configure_file(romio-hints ${PROJECT_BINARY_DIR}/share/ldfs/romio-hints COPYONLY)
install(FILES romio-hints DESTINATION share/ldfs)
