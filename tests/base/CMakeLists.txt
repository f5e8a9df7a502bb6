gridcast_tests(base USES gridcast_base)
