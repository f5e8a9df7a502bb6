gridcast_layer(fabric USES base grid)
