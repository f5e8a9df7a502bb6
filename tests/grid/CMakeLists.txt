gridcast_tests(grid USES gridcast_grid)
