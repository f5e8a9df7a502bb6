find_package(Python 3.9 QUIET COMPONENTS Interpreter Development.Module)
if(Python_FOUND)
  find_package(pybind11 QUIET CONFIG)
endif()
if(NOT pybind11_FOUND)
  message(STATUS "Skipping the Python package: Python's headers or pybind11 were not found")
  return()
endif()

set(package ${PROJECT_BINARY_DIR}/python/gridcast)
if(GRIDCAST_SANITIZE)
  # A plain interpreter cannot load this one. tools/careless-campaign shows how to.
  set(package ${PROJECT_BINARY_DIR}/python-sanitized/gridcast)
endif()
pybind11_add_module(gridcast_python NO_EXTRAS native.cpp)
target_link_libraries(gridcast_python PRIVATE gridcast)
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/gridcast gridcast/*.py)
foreach(module ${modules})
  configure_file(gridcast/${module} ${package}/${module} COPYONLY)
endforeach()
foreach(hook _gridcast_start.py sitecustomize/__init__.py)
  configure_file(start-up/${hook} ${package}/../${hook} COPYONLY)
endforeach()

set(GRIDCAST_PYTHON_DIR lib/python3/dist-packages CACHE STRING "Where the Python package goes")
file(RELATIVE_PATH libraries /${GRIDCAST_PYTHON_DIR}/gridcast /${CMAKE_INSTALL_LIBDIR})
set_target_properties(gridcast_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package}
  INSTALL_RPATH "$ORIGIN;$ORIGIN/${libraries}")  # A wheel has the library in the package.
install(TARGETS gridcast_python DESTINATION ${GRIDCAST_PYTHON_DIR}/gridcast)
install(DIRECTORY gridcast DESTINATION ${GRIDCAST_PYTHON_DIR} FILES_MATCHING PATTERN *.py)
install(DIRECTORY start-up/ DESTINATION ${GRIDCAST_PYTHON_DIR} PATTERN __pycache__ EXCLUDE)
