# Fortran has no templates. So this fills in each *.inc.in once for every type that a buffer may have.
include(CheckSourceCompiles)

# Each is "TYPE KIND", and then its gridcast_type if it can be reduced.
set(types "integer 1" "integer 2" "integer 4 i32" "integer 8 i64" "real 4 f32" "real 8 f64"
          "complex 4 c64" "complex 8 c128" "logical 1" "logical 2" "logical 4" "logical 8"
          "character 1" "character 4")
foreach(rare "integer 16" "logical 16" "real 10" "real 16" "complex 10" "complex 16")
  string(MAKE_C_IDENTIFIER "GRIDCAST_FORTRAN_HAS_${rare}" is_there)
  string(REPLACE " " "(" opening "${rare}")
  check_source_compiles(Fortran "${opening}) x\nend" ${is_there} SRC_EXT f90)
  if(${is_there})
    list(APPEND types "${rare}")
  endif()
endforeach()

set(templates collectives described exact_sum exact_sum_body request_buffer)
foreach(template ${templates})
  file(READ ${template}.inc.in template_of_${template})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${template}.inc.in)
endforeach()

set(bound_in_collectives broadcast scatter gather allgather reduce reduce_in_place allreduce
                         allreduce_in_place reduce_scatter halo exchange alltoall alltoallv send receive)
set(bound_in_exact_sum allreduce allreduce_in_place)

macro(fill_in template)
  string(CONFIGURE "${template_of_${template}}" text @ONLY)
  string(APPEND text_of_${template} "${text}")
  if(DEFINED bound_in_${template})
    foreach(generic ${bound_in_${template}})
      set(specific ${generic}_${name})
      string(APPEND names_of_${template} "procedure, private, non_overridable :: ${specific}\n"
                                         "generic :: ${generic} => ${specific}\n")
    endforeach()
  else()
    string(APPEND names_of_${template} "module procedure :: ${template}_${name}\n")
  endif()
endmacro()

# gfortran passes a packed copy of cells%depth unasked, and flang only to a `contiguous` argument.
# That attribute crashes gfortran 12 for callers of assumed rank, and spoils plain arrays in 16.
set(any_rank "dimension(..)")
if(CMAKE_Fortran_COMPILER_ID STREQUAL "LLVMFlang")
  string(APPEND any_rank ", contiguous")
endif()

foreach(row ${types})
  string(REPLACE " " ";" row "${row} raw_bytes")
  list(POP_FRONT row base kind c_type)
  set(name ${base}${kind})
  set(type "${base}(${kind})")
  set(element_size "storage_size(array, c_size_t)/8")
  if(base STREQUAL "character")
    set(type "character(*, ${kind})")
    set(element_size "${kind}*len(array, c_size_t)")
  endif()
  set(input "${type}, ${any_rank}, target, intent(in)")
  set(output "${type}, ${any_rank}, target, intent(inout)")
  fill_in(collectives)
  fill_in(described)

  # NumPy's letter for the type, by which a checkpoint knows it. Kinds 10 and 16 have one size.
  string(SUBSTRING ${base} 0 1 letter)
  string(REPLACE r f letter ${letter})
  string(REPLACE l b letter ${letter})
  if(name STREQUAL "character1")
    set(letter S)
  elseif(name STREQUAL "character4")
    set(letter U)
  elseif(name MATCHES "(real|complex)16" AND GRIDCAST_FORTRAN_HAS_real_10)
    string(TOUPPER ${letter} letter)
  endif()

  set(shape "")
  foreach(rank RANGE 7)
    set(name ${base}${kind}_rank${rank})
    fill_in(request_buffer)
    string(REPEAT ", :" ${rank} further)
    set(shape "(:${further})")
  endforeach()
endforeach()

set(output "real(8), ${any_rank}, target, intent(inout)")
set(packed "")
set(shape "")
set(true_shape "")
foreach(rank RANGE 7)
  set(name gridcast_exact${rank})
  fill_in(exact_sum)
  fill_in(exact_sum_body)
  set(true_shape "(..)")
  set(packed ", contiguous")
  string(REPEAT ", :" ${rank} further)
  set(shape "(:${further})")
endforeach()

# What gridcast_bytes() gives. Without `target`, gfortran takes it that the bytes are only read.
set(name bytes)
set(type "type(c_buffer)")
set(input "${type}, target, intent(in)")
set(output "${input}")
fill_in(collectives)

foreach(template ${templates})
  file(CONFIGURE OUTPUT ${template}.inc CONTENT "${text_of_${template}}" @ONLY)
  file(CONFIGURE OUTPUT names_of_${template}.inc CONTENT "${names_of_${template}}" @ONLY)
endforeach()
