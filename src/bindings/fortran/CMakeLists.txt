if(NOT CMAKE_Fortran_COMPILER)
  message(STATUS "Skipping the Fortran module: no Fortran compiler was found")
  return()
endif()

# Fortran has no templates, and four collectives need a form for each rank of array.
file(READ of_rank.inc.in form)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS of_rank.inc.in)
set(shape ":")
foreach(rank RANGE 1 15)
  string(CONFIGURE "${form}" of_rank @ONLY)
  string(APPEND forms "${of_rank}")
  foreach(collective broadcast scatter gather allgather)
    string(APPEND bindings "procedure, private :: ${collective}_${rank}\n"
                           "generic :: ${collective} => ${collective}_${rank}\n")
  endforeach()
  string(APPEND shape ", :")
endforeach()
file(CONFIGURE OUTPUT forms_of_ranks.inc CONTENT "${forms}" @ONLY)
file(CONFIGURE OUTPUT bindings_of_ranks.inc CONTENT "${bindings}" @ONLY)

add_library(gridcast_fortran STATIC gridcast.f90 gridcast_buffers.F90 gridcast_c.f90
            gridcast_outcomes.f90 describe.c gfortran_layouts.c)
target_include_directories(gridcast_fortran PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
add_library(gridcast::fortran ALIAS gridcast_fortran)
set_target_properties(gridcast_fortran PROPERTIES
  EXPORT_NAME fortran
  ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
target_link_libraries(gridcast_fortran PUBLIC gridcast)
target_include_directories(gridcast_fortran PUBLIC
  $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/gridcast>)

# Array descriptors are the Fortran compiler's, whichever compiler builds the C.
find_path(GRIDCAST_FORTRAN_BINDING ISO_Fortran_binding.h REQUIRED
          HINTS ${CMAKE_Fortran_IMPLICIT_INCLUDE_DIRECTORIES})
target_compile_options(gridcast_fortran PRIVATE
  $<$<COMPILE_LANGUAGE:C>:-idirafter${GRIDCAST_FORTRAN_BINDING}>)

install(TARGETS gridcast_fortran EXPORT gridcast)
install(FILES ${PROJECT_BINARY_DIR}/fortran/gridcast.mod TYPE INCLUDE RENAME gridcast/gridcast.mod)
gridcast_pkg_config(gridcast-fortran "Gridcast's Fortran module" REQUIRES gridcast
                    CFLAGS "-I\${includedir}/gridcast" LIBS -lgridcast_fortran)
