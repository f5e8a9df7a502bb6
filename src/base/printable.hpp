// Messages as single lines of printable characters, for a process's output and for launchers to
// publish.
#pragma once

#include "base/codec.hpp"

namespace gridcast::base {

std::string to_base64(const Bytes& bytes);
std::optional<Bytes> from_base64(std::string_view line);

template <class Message>
std::string to_printable(const Message& message) {
  return to_base64(encode(message));
}

template <class Message>
std::optional<Message> from_printable(std::string_view line) {
  const std::optional<Bytes> bytes = from_base64(line);
  return bytes ? decode<Message>(*bytes) : std::nullopt;
}

}  // namespace gridcast::base
