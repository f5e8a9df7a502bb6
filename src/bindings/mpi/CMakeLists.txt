# The two MPIs have different ABIs, so the same sources are built once for each.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
find_package(PkgConfig)

function(gridcast_drop_in host package)
  if(PKG_CONFIG_FOUND)
    pkg_check_modules(${host} QUIET IMPORTED_TARGET GLOBAL ${package})
  endif()
  if(NOT ${host}_FOUND)
    message(STATUS "Skipping the drop-in for ${host}: pkg-config does not know ${package}")
    return()
  endif()
  target_compile_definitions(PkgConfig::${host} INTERFACE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)

  add_library(gridcast_${host} SHARED ${sources})
  # It takes only the host's headers. See host_library.hpp.
  target_include_directories(gridcast_${host} SYSTEM PRIVATE ${${host}_INCLUDE_DIRS})
  target_compile_definitions(gridcast_${host} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(gridcast_${host}
    PRIVATE gridcast compiled_fmt Threads::Threads ${CMAKE_DL_LIBS})
  target_link_options(gridcast_${host} PRIVATE LINKER:--no-undefined)
  gridcast_precompiled(standard gridcast_${host})
  # With a RUNPATH, the search for libstdc++ would pass over the program's RPATH, such as conda's.
  target_link_options(gridcast_${host} PRIVATE LINKER:--version-script=${exports},--disable-new-dtags)
  set_target_properties(gridcast_${host} PROPERTIES EXPORT_NAME ${host} LINK_DEPENDS ${exports})
  install(TARGETS gridcast_${host} EXPORT gridcast)
  gridcast_run_path(gridcast_${host} ${CMAKE_INSTALL_LIBDIR} $ORIGIN)
endfunction()

gridcast_drop_in(openmpi ompi-c)
gridcast_drop_in(mpich mpich)
