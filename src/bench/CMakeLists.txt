gridcast_layer(bench USES base os grid membership observe config runtime sim history launch
               workload)
