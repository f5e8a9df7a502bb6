if(NOT CMAKE_Fortran_COMPILER)
  message(STATUS "Skipping the Fortran module: no Fortran compiler was found")
  return()
endif()

include(forms.cmake)

add_library(gridcast_fortran STATIC gridcast.f90 gridcast_buffers.F90 gridcast_c.f90
            gridcast_outcomes.f90 ${CMAKE_CURRENT_BINARY_DIR}/forms_of_types.f90 describe.c
            gfortran_layouts.c allocation_search.c tickets.c buffer_of_request.f90)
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
