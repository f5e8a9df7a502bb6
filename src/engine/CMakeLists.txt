gridcast_layer(engine USES gridcast_membership gridcast_plan)
set_source_files_properties(local_memory.cpp PROPERTIES COMPILE_OPTIONS -O3)  # To vectorise.
