# Installation and the Debian package. The installed tree keeps the build tree's bin/ and lib/, so
# that it works under any prefix.
include(CMakePackageConfigHelpers)

set_target_properties(ldfs_shared PROPERTIES EXPORT_NAME ldfs)
install(TARGETS ldfs_cli DESTINATION bin)
install(TARGETS ldfs_shared EXPORT ldfs DESTINATION lib INCLUDES DESTINATION include)
install(TARGETS ldfs_preload DESTINATION lib)
install(DIRECTORY ../include/ DESTINATION include)

install(EXPORT ldfs NAMESPACE ldfs:: FILE ldfs-config.cmake DESTINATION lib/cmake/ldfs)
write_basic_package_version_file(ldfs-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ldfs-config-version.cmake DESTINATION lib/cmake/ldfs)
configure_file(ldfs.pc.in ldfs.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ldfs.pc DESTINATION lib/pkgconfig)

install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME ldfs)
install(FILES alerts.yml DESTINATION share/ldfs)
install(FILES ../CHANGELOG.md ../README.md DESTINATION share/doc/ldfs)
install(FILES ../LICENSE DESTINATION share/doc/ldfs RENAME copyright)
install(DIRECTORY ../docs ../examples DESTINATION share/doc/ldfs)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The ldfs authors")
set(CPACK_PACKAGE_DESCRIPTION
    "Thousands of nodes write unaligned records into one striped file, without locks.
This package has the servers, the command line, the mount and the C library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The launcher reads and extends etcd's log, and is tested with that release series alone.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, etcd-server (>= 3.4.23), etcd-server (<< 3.5), fuse3")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
include(CPack)
