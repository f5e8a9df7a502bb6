# `cmake --install` and `cpack`. Each binding installs itself.
include(CMakePackageConfigHelpers)

install(TARGETS gridcast EXPORT gridcast INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS gridcast_command)
install(DIRECTORY include/gridcast TYPE INCLUDE)
install(DIRECTORY docs examples workloads TYPE DOC)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(PROGRAMS tools/gridcast.sbatch tools/gridcast-resume.sbatch
        DESTINATION ${CMAKE_INSTALL_DATADIR}/gridcast)
install(PROGRAMS tools/gridcast-prepare-mitgcm tools/gridcast-prepare-roms TYPE BIN)
# Those two look for it there, wherever the prefix is moved.
install(DIRECTORY tools/gridcast_prepare DESTINATION share/gridcast FILES_MATCHING PATTERN *.py
        PATTERN __pycache__ EXCLUDE)
install(FILES tools/gridcast@.service DESTINATION lib/systemd/system)
gridcast_pkg_config(gridcast "Collectives for meshes and tori"
                    CFLAGS "-I\${includedir}" LIBS "-L\${libdir} -lgridcast")

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/gridcast)
install(EXPORT gridcast NAMESPACE gridcast:: DESTINATION ${package_dir} FILE gridcastConfig.cmake)
write_basic_package_version_file(gridcastConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/gridcastConfigVersion.cmake DESTINATION ${package_dir})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Gridcast developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Collective communication for meshes and tori")
set(CPACK_PACKAGE_DESCRIPTION "Libraries for C, C++, Fortran and Python, drop-ins for Open MPI and \
MPICH,\nand the gridcast command.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
# Nobody needs both MPIs, and whoever needs one has it already.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.36), libstdc++6 (>= 12), libgcc-s1")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "openmpi-bin | mpich, libpmix2, python3-numpy, netcdf-bin, gfortran")
file(WRITE ${PROJECT_BINARY_DIR}/debian/triggers "activate-noawait ldconfig\n")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_BINARY_DIR}/debian/triggers)
include(CPack)
