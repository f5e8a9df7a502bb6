gridcast_layer(coding USES base)
set_source_files_properties(coder.cpp PROPERTIES COMPILE_OPTIONS -O3)  # To vectorise.
