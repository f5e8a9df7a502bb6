gridcast_layer(plan USES gridcast_grid)
