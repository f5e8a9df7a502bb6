# The documents build programs as a user would, and those cannot load a sanitized library.
if(NOT GRIDCAST_SANITIZE)
  gridcast_script_tests(documents documents_test.py)
  gridcast_script_tests(documents links_test.py)
endif()
gridcast_script_tests(documents layout_test.py)
gridcast_script_tests(documents tutorial_test.py CORES 2)
