# One source, built for each MPI ABI. The preload library loads the build that fits the process's
# MPI library, so neither is linked: their symbols are already there.
if(LDFS_SANITIZERS)
  return()  # Applications have no sanitizer runtime, so they load the release build.
endif()
file(GLOB sources CONFIGURE_DEPENDS *.cpp)

function(ldfs_add_mpi_backend abi package)
  pkg_check_modules(${abi} REQUIRED ${package})
  set(target ldfs_mpiio_${abi})
  add_library(${target} MODULE ${sources})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM PRIVATE ${${abi}_INCLUDE_DIRS})
  target_compile_definitions(${target} PRIVATE MPICH_SKIP_MPICXX OMPI_SKIP_MPICXX)
  target_link_libraries(${target} PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
  # The application may bring an older libstdc++.
  target_link_options(${target} PRIVATE -static-libstdc++ LINKER:--gc-sections
                      LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  install(TARGETS ${target} DESTINATION lib)
endfunction()

ldfs_add_mpi_backend(mpich mpich)
ldfs_add_mpi_backend(openmpi ompi-c)
