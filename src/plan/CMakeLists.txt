gridcast_layer(plan USES base grid)
