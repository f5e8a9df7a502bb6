// The named buffers in a rank's part, for readers that have no state to compare it with.
// checkpoint/state_image.hpp writes them.
#pragma once

#include "storage/stored_file.hpp"

namespace gridcast::storage {

struct StoredBuffer {
  std::string name;
  std::string type;        // These two are empty if the program's language did not know them.
  std::string shape;       // As "3x2".
  std::size_t offset = 0;  // In the file's body.
  std::size_t size = 0;
  std::string spelling;  // The name with all that follows it.
};

// Only the program's own. Throws std::runtime_error, whose text follows the file's name.
std::vector<StoredBuffer> buffers_in(const OpenStoredFile& part);

// What tells a person how far the run had got: the text in a buffer `label`, or else the first few
// buffers that are one number, as "step=400". No checksum is compared for this.
std::string label_of(const OpenStoredFile& part);

}  // namespace gridcast::storage
