find_package(PkgConfig)
if(PKG_CONFIG_FOUND)
  pkg_check_modules(libfabric QUIET IMPORTED_TARGET libfabric)
endif()
if(NOT libfabric_FOUND)
  message(STATUS "Skipping the libfabric provider: pkg-config does not know libfabric")
  return()
endif()

# libfabric loads every file named lib*-fi.so in FI_PROVIDER_PATH, so this has a folder to itself.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(gridcast-fi SHARED ${sources})
target_link_libraries(gridcast-fi PRIVATE gridcast PkgConfig::libfabric compiled_fmt ${CMAKE_DL_LIBS})
gridcast_precompiled(standard gridcast-fi)
target_link_options(gridcast-fi PRIVATE LINKER:-z,nodelete
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(gridcast-fi PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/libfabric
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
install(TARGETS gridcast-fi LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR}/gridcast/libfabric)
gridcast_run_path(gridcast-fi ${CMAKE_INSTALL_LIBDIR}/gridcast/libfabric $ORIGIN/../..)
