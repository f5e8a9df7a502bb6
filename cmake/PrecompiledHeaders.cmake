# gridcast_header_set(NAME [HEADERS headers...] [LIBRARIES targets...]) precompiles other projects'
# headers, with the standard library's and fmt's. Ours stay out, so that no edit rebuilds a set.
# clang-tidy reads each file without them, and so finds a missing #include.
function(gridcast_header_set name)
  cmake_parse_arguments(PARSE_ARGV 1 set "" "" "HEADERS;LIBRARIES")
  set(source ${PROJECT_BINARY_DIR}/headers/empty.cpp)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(${name}_headers OBJECT EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name}_headers PRIVATE compiled_fmt ${set_LIBRARIES})
  target_precompile_headers(${name}_headers PRIVATE
    <algorithm> <array> <atomic> <chrono> <cmath> <complex> <deque> <filesystem> <fstream> <functional>
    <map> <memory> <mutex> <numeric> <optional> <random> <ranges> <set> <span> <sstream> <string>
    <thread> <unordered_map> <variant> <vector> <fmt/format.h> ${set_HEADERS})
endfunction()

# gridcast_precompiled(NAME TARGET...) has the targets use that set.
function(gridcast_precompiled name)
  foreach(target ${ARGN})
    set_target_properties(${target} PROPERTIES PRECOMPILE_HEADERS_REUSE_FROM ${name}_headers)
    # A set serves only code that is compiled as it was, and programs default to -fPIE.
    set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE OFF)
    target_compile_options(${target} PRIVATE -fPIC)
  endforeach()
endfunction()

gridcast_header_set(standard)
gridcast_header_set(json HEADERS <nlohmann/json.hpp>)
gridcast_header_set(asio
  HEADERS <utility> <asio/co_spawn.hpp> <asio/io_context.hpp> <asio/ip/tcp.hpp> <asio/read.hpp>
          <asio/steady_timer.hpp> <asio/use_awaitable.hpp> <asio/write.hpp>)
gridcast_header_set(command HEADERS <CLI/CLI.hpp> <nlohmann/json.hpp>)
