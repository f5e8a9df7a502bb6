gridcast_layer(engine USES base coding grid plan fabric membership)
set_source_files_properties(local_memory.cpp PROPERTIES COMPILE_OPTIONS -O3)  # To vectorise.
