/* Finds an allocated array in an element whose type is not known, by two signs together. The
 * element holds the descriptor of a whole array. That might be a pointer's, or left over in a part
 * that is unset, so every type of that size of which the program has a record must need finalizing
 * too. */
#define _GNU_SOURCE
#include <link.h>
#include <stdbool.h>
#include <stdint.h>

#include "gfortran_layouts.h"

enum { kWord = sizeof(void*), kMostDimensions = 15, kHashes = 100000000 };

/* The arithmetic is unsigned, since these may be any bytes. */
static bool is_allocated_array(const struct Array* array, size_t room) {
  if (array->version != 0 || array->rank < 1 || array->rank > kMostDimensions) return false;
  if (array->start == NULL || array->type < 1) return false;
  if (sizeof *array + array->rank * sizeof array->dimensions[0] > room) return false;
  size_t stride = 1;
  size_t offset = 0;
  for (int i = 0; i < array->rank; ++i) {
    const ptrdiff_t lower = array->dimensions[i].lower_bound;
    const ptrdiff_t upper = array->dimensions[i].upper_bound;
    if ((size_t)array->dimensions[i].stride != stride) return false;
    if (upper < lower) return true;
    offset -= stride * (size_t)lower;
    stride *= (size_t)upper - (size_t)lower + 1;
  }
  return offset == array->offset;
}

static bool lies_in(const struct dl_phdr_info* file, uintptr_t address, unsigned access) {
  for (int i = 0; i < file->dlpi_phnum; ++i) {
    const ElfW(Phdr)* segment = &file->dlpi_phdr[i];
    if (segment->p_type == PT_LOAD && (segment->p_flags & access) != 0 &&
        address - file->dlpi_addr - segment->p_vaddr < segment->p_memsz) {
      return true;
    }
  }
  return false;
}

struct TypesOfSize {
  size_t size;
  bool any_finalized, any_plain;
};

/* It reads all of a file's variables, and the gaps between them. */
__attribute__((no_sanitize("address", "thread"))) static int note_types(struct dl_phdr_info* file,
                                                                        size_t size, void* result) {
  (void)size;
  struct TypesOfSize* types = result;
  /* A record holds addresses, so it is in a writable segment unless the file has a fixed place. */
  const unsigned access = file->dlpi_addr == 0 ? PF_R : PF_W;
  for (int i = 0; i < file->dlpi_phnum; ++i) {
    const ElfW(Phdr)* segment = &file->dlpi_phdr[i];
    if (segment->p_type != PT_LOAD || (segment->p_flags & access) == 0) continue;
    const uintptr_t start = file->dlpi_addr + segment->p_vaddr;
    for (uintptr_t at = start + -start % kWord;
         at + sizeof(struct DynamicType) <= start + segment->p_filesz; at += kWord) {
      const struct DynamicType* type = (const struct DynamicType*)at;
      if (type->size != types->size || type->hash <= 0 || type->hash >= kHashes) continue;
      if (type->initial_value == NULL || !lies_in(file, (uintptr_t)type->copy, PF_X)) continue;
      types->any_plain |= type->finalize == NULL;
      types->any_finalized |= lies_in(file, (uintptr_t)type->finalize, PF_X);
    }
  }
  return 0;
}

int gridcast_seems_to_hold_allocations(const char* start, size_t bytes, size_t element_size) {
  if (start == NULL || element_size <= sizeof(struct Array)) return 0;
  if ((uintptr_t)start % kWord != 0 || element_size % kWord != 0) return 0;
  for (size_t element = 0; element + element_size <= bytes; element += element_size) {
    for (size_t at = 0; at + sizeof(struct Array) < element_size; at += kWord) {
      if (!is_allocated_array((const void*)(start + element + at), element_size - at)) continue;
      struct TypesOfSize types = {element_size, false, false};
      dl_iterate_phdr(note_types, &types);
      return types.any_finalized && !types.any_plain;
    }
  }
  return 0;
}
