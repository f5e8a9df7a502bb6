# Part of Gridcast's own build, and also a project of its own. A module serves only the compiler that
# made it, so each further compiler needs its own, but they all share one libgridcast.
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  cmake_minimum_required(VERSION 3.22)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "")
  project(gridcast_fortran C Fortran)
endif()
if(NOT CMAKE_Fortran_COMPILER)
  message(STATUS "Skipping the Fortran module: no Fortran compiler was found")
  return()
endif()

# Array descriptors are the Fortran compiler's. The C compiler may have another header of this name.
file(REAL_PATH ${CMAKE_Fortran_COMPILER} compiler)
cmake_path(GET compiler PARENT_PATH programs)
find_file(GRIDCAST_DESCRIPTOR_HEADER ISO_Fortran_binding.h NO_DEFAULT_PATH
          HINTS ${CMAKE_Fortran_IMPLICIT_INCLUDE_DIRECTORIES} ${programs}/../include/flang)
if(NOT GRIDCAST_DESCRIPTOR_HEADER)
  message(STATUS "Skipping the Fortran module: set GRIDCAST_DESCRIPTOR_HEADER to the compiler's "
                 "ISO_Fortran_binding.h")
  return()
endif()

include(specifics.cmake)

add_library(gridcast_fortran STATIC gridcast.f90 gridcast_allocations.f90 gridcast_bodies.f90
            gridcast_buffers.f90
            gridcast_c.f90 gridcast_calls.f90 gridcast_exact_sums.f90 gridcast_messages.f90
            gridcast_outcomes.f90 gridcast_patterns.f90 gridcast_states.f90 batch_bodies.c layout.c
            gridcast_stored_checkpoints.f90 freed_memory.c openmp_locks.c tickets.c)
add_library(gridcast::fortran ALIAS gridcast_fortran)
set_property(SOURCE layout.c openmp_locks.c PROPERTY COMPILE_DEFINITIONS
  GRIDCAST_DESCRIPTOR_HEADER="${GRIDCAST_DESCRIPTOR_HEADER}"
  GRIDCAST_IS_FLANG=$<Fortran_COMPILER_ID:LLVMFlang>)
# Its procedures differ from their interfaces on purpose.
set_property(SOURCE gridcast_exact_sums.f90 PROPERTY COMPILE_OPTIONS -w)
set_target_properties(gridcast_fortran PROPERTIES
  EXPORT_NAME fortran
  POSITION_INDEPENDENT_CODE ON
  ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
target_include_directories(gridcast_fortran PRIVATE ${CMAKE_CURRENT_BINARY_DIR} PUBLIC
  $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/gridcast>)
# gfortran's check takes a routine that a failed batch has skipped to be still running.
target_compile_options(gridcast_fortran INTERFACE
  $<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-fcheck=no-recursion>)
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  set(no_check " -fcheck=no-recursion")
endif()
if(TARGET gridcast)
  target_link_libraries(gridcast_fortran PUBLIC gridcast)
endif()

if(PROJECT_NAME STREQUAL "gridcast")
  install(TARGETS gridcast_fortran EXPORT gridcast)
  # flang's gridcast.mod refers to the modules that it uses.
  install(DIRECTORY ${PROJECT_BINARY_DIR}/fortran/ DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/gridcast)
  gridcast_pkg_config(gridcast-fortran "Gridcast's Fortran module" REQUIRES gridcast
                      CFLAGS "-I\${includedir}/gridcast${no_check}" LIBS -lgridcast_fortran)
endif()
