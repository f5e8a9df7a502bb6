gridcast_layer(bootstrap USES grid base os storage fabric engine observe config transport
               LIBRARIES compiled_asio PRECOMPILED asio)

# The checksum that refuses mixed builds. The script chooses among these files.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/*pp
     ${PROJECT_SOURCE_DIR}/src/*pp)
set(checksum ${PROJECT_SOURCE_DIR}/cmake/protocol-checksum)
add_custom_command(OUTPUT sources.hpp DEPENDS ${checksum} ${sources} VERBATIM
  COMMAND sh -ec "sum=$(sh \"$0\" \"$1\"); echo \"#define GRIDCAST_SOURCES \\\"$sum\\\"\" >sources.hpp"
          ${checksum} ${PROJECT_SOURCE_DIR})
target_sources(gridcast_bootstrap PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/sources.hpp)
target_include_directories(gridcast_bootstrap PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
