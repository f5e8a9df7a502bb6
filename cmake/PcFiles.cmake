include(GNUInstallDirs)

# Installs NAME.pc, which finds its prefix from where it lies, so that the tree can be moved.
function(gridcast_pkg_config name description)
  cmake_parse_arguments(PARSE_ARGV 2 pc "" "REQUIRES;CFLAGS;LIBS" "")
  file(RELATIVE_PATH includes ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
  file(RELATIVE_PATH documents ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_DOCDIR})
  file(WRITE ${PROJECT_BINARY_DIR}/${name}.pc
       "libdir=\${pcfiledir}/..\n"
       "includedir=\${libdir}/${includes}\n"
       "docdir=\${libdir}/${documents}\n\n"
       "Name: ${name}\n"
       "Description: ${description}\n"
       "Version: ${PROJECT_VERSION}\n"
       "Requires: ${pc_REQUIRES}\n"
       "Cflags: ${pc_CFLAGS}\n"
       "Libs: ${pc_LIBS}\n")
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()
