find_library(SODIUM_ARCHIVE libsodium.a REQUIRED)
find_library(CRYPTO_ARCHIVE libcrypto.a REQUIRED)
gridcast_layer(runtime USES gridcast_client gridcast_observe fmt::fmt-header-only Threads::Threads
               ${SODIUM_ARCHIVE} ${CRYPTO_ARCHIVE} ${CMAKE_DL_LIBS})
# Asio 1.22 does not find Clang's coroutines by itself.
target_compile_definitions(gridcast_runtime PUBLIC ASIO_HAS_CO_AWAIT ASIO_HAS_STD_COROUTINE)
target_link_options(gridcast_runtime INTERFACE LINKER:--wrap=__cxa_atexit)  # static_objects.cpp

# The checksum that refuses mixed builds. The script chooses among these files.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/*pp ../grid/*pp ../plan/*pp
     ../fabric/*pp ../membership/*pp ../engine/*pp ../client/*pp *pp)
set(checksum ${PROJECT_SOURCE_DIR}/cmake/protocol-checksum)
add_custom_command(OUTPUT sources.hpp DEPENDS ${checksum} ${sources} VERBATIM
  COMMAND sh -ec "sum=$(sh \"$0\" \"$1\"); echo \"#define GRIDCAST_SOURCES \\\"$sum\\\"\" >sources.hpp"
          ${checksum} ${PROJECT_SOURCE_DIR})
target_sources(gridcast_runtime PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/sources.hpp)
target_include_directories(gridcast_runtime PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx2")
  set_source_files_properties(checksum_avx512.cpp PROPERTIES COMPILE_OPTIONS "-O3;-mavx512f;-Wno-uninitialized")
endif()

# What users link. It exports include/gridcast and nothing else.
add_library(gridcast SHARED $<TARGET_OBJECTS:gridcast_runtime> $<TARGET_OBJECTS:gridcast_client>)
target_include_directories(gridcast PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(gridcast PRIVATE gridcast_runtime)
target_link_options(gridcast PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                     LINKER:-z,nodelete)
set_target_properties(gridcast PROPERTIES VERSION ${PROJECT_VERSION}
                      SOVERSION 1  # Raise it whenever a struct of gridcast.h changes.
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
