gridcast_layer(launch USES gridcast_runtime)
