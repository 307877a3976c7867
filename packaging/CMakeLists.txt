# Installation and the Debian packages. The installed tree keeps the build tree's bin/ and lib/, so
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

install(FILES systemd/ldfs-mount@.service DESTINATION lib/systemd/system)
install(FILES systemd/ldfs-manager@.service systemd/ldfs-server@.service
        DESTINATION lib/systemd/system COMPONENT server)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME ldfs)
install(FILES profile.sh DESTINATION share/ldfs)
install(FILES alerts.yml dashboard.json DESTINATION share/ldfs COMPONENT server)
install(FILES ../CHANGELOG.md ../README.md DESTINATION share/doc/ldfs)
install(FILES ../LICENSE DESTINATION share/doc/ldfs-client RENAME copyright)
install(FILES ../LICENSE DESTINATION share/doc/ldfs RENAME copyright COMPONENT server)
install(DIRECTORY ../docs ../examples DESTINATION share/doc/ldfs)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The ldfs authors")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)

set(CPACK_DEBIAN_CLIENT_DESCRIPTION
    "Thousands of nodes write unaligned records into one striped file, without locks.
This package has the command line, the mount and the libraries.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS fuse3)
set(CPACK_DEBIAN_CLIENT_PACKAGE_BREAKS "ldfs (<< 0.2.0)")
set(CPACK_DEBIAN_CLIENT_PACKAGE_REPLACES "ldfs (<< 0.2.0)")
file(GLOB CPACK_DEBIAN_CLIENT_PACKAGE_CONTROL_EXTRA client/*)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME ldfs)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "This package adds what servers and managers need.")
# The launcher reads and extends etcd's log, and is tested with that release alone.
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS
    "adduser, etcd-server (>= 3.4.23), etcd-server (<< 3.4.24), ldfs-client (= ${PROJECT_VERSION})")
file(GLOB CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA server/*)
include(CPack)
