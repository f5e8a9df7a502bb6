#include "base/printable.hpp"

#include <sodium.h>

namespace gridcast::base {

constexpr int kAlphabet = sodium_base64_VARIANT_ORIGINAL;

std::string to_base64(const Bytes& bytes) {
  std::string line(sodium_base64_encoded_len(bytes.size(), kAlphabet), '\0');
  sodium_bin2base64(line.data(), line.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kAlphabet);
  line.pop_back();
  return line;
}

std::optional<Bytes> from_base64(std::string_view line) {
  Bytes bytes(line.size() + 1);
  std::size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), line.data(),
                        line.size(), nullptr, &size, nullptr, kAlphabet) != 0) {
    return std::nullopt;
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace gridcast::base
