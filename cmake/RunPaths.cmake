# CMake pads the run path of a built file with empty entries, to make room for the installed one.
# The loader takes an empty entry for the working folder, where anybody may have left a library. So
# every installed target that has a run path gets it here.
#
# gridcast_run_path(TARGET FOLDER PATH) follows its install(TARGETS). Once it is installed in FOLDER,
# it searches PATH. Until then it searches the build folder, whose name is padded with slashes.
function(gridcast_run_path target folder path)
  string(REGEX REPLACE . / room "${path}")
  set_target_properties(${target} PROPERTIES BUILD_WITH_INSTALL_RPATH ON
                        INSTALL_RPATH "${PROJECT_BINARY_DIR}${room}")
  install(CODE "
    set(file \"${folder}/$<TARGET_FILE_NAME:${target}>\")
    cmake_path(ABSOLUTE_PATH file BASE_DIRECTORY \"\${CMAKE_INSTALL_PREFIX}/\")
    file(RPATH_SET FILE \"\$ENV{DESTDIR}\${file}\" NEW_RPATH [[${path}]])")
endfunction()
