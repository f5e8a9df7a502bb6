/* Where an array's elements lie, from the standard's C descriptor. Fortran's is_contiguous() is
 * enough only with flang: gfortran says yes for a pointer to cells%depth. */
#include <stdbool.h>

#include GRIDCAST_DESCRIPTOR_HEADER

/* Mirrored in gridcast_buffers.f90. */
enum Flaw { kNone, kStrided };

struct Buffer {
  void* start;
  size_t bytes;
  size_t element_size;
  int type;
  enum Flaw flaw;
};

/* After `a = pack(...)` and the like, gfortran 13 to 16 leave a factor of the strides unset. */
static bool is_impossible(CFI_index_t stride, size_t element_size) {
  const CFI_index_t longest_element = (CFI_index_t)1 << 40;
  return stride < (CFI_index_t)element_size || stride > longest_element;
}

/* Completes a buffer that has its declared element size. gfortran may give a part the element size
 * of the whole, and then its address too. It also misplaces a section of a pointer to a part, and
 * then only the stride tells, so that counts even for a single element. A scalar needs no check. */
void gridcast_fortran_locate(const CFI_cdesc_t* array, bool is_contiguous, struct Buffer* buffer) {
  const size_t size = buffer->element_size;
  size_t elements = 1;
  bool strides_fit = true;
  bool has_flat_dimension = false; /* is_contiguous() says no for a(1:2, j:j). */
  for (int i = 0; i < array->rank; ++i) {
    const CFI_dim_t* dimension = &array->dim[i];
    if (i > 0 && dimension->extent == 1) {
      has_flat_dimension = true;
    } else if (dimension->sm != (CFI_index_t)(elements * size)) {
      strides_fit = false;
    }
    elements *= dimension->extent > 0 ? dimension->extent : 0; /* a(5:2) may have -2. */
  }
  buffer->start = array->base_addr;
  buffer->bytes = elements * size;
  if (array->rank == 0 || elements == 0 || (is_contiguous && GRIDCAST_IS_FLANG)) return;
  const bool is_one_piece = is_contiguous ? strides_fit || is_impossible(array->dim[0].sm, size)
                                          : strides_fit && has_flat_dimension;
  if (!is_one_piece || array->elem_len != size) buffer->flaw = kStrided;
}
