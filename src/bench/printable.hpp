// Messages as single lines of printable characters, for a process's output and for launchers to
// publish.
#pragma once

#include "fabric/codec.hpp"

namespace gridcast::bench {

std::string to_base64(const fabric::Bytes& bytes);
std::optional<fabric::Bytes> from_base64(std::string_view line);

template <class Message>
std::string to_printable(const Message& message) {
  return to_base64(fabric::encode(message));
}

template <class Message>
std::optional<Message> from_printable(std::string_view line) {
  const std::optional<fabric::Bytes> bytes = from_base64(line);
  return bytes ? fabric::decode<Message>(*bytes) : std::nullopt;
}

}  // namespace gridcast::bench
