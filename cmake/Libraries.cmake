# Libraries are compiled in or linked statically, so that a built program runs on machines that
# have none of them installed, and so that none shows through libgridcast's API.
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(xxhash INTERFACE)
target_compile_definitions(xxhash INTERFACE XXH_INLINE_ALL)
