// The standard input of a launcher's process, from where it stood at first. Rank 0 gets it whole in
// each of its lives, or not at all.
//
// Input does not travel between machines. They only tell each other what rank 0 has had, so that
// one to which rank 0 comes knows whether its own input will do.
#pragma once

#include <optional>
#include <stdexcept>

#include "launch/input/input_facts.hpp"
#include "launch/input/kept_stream.hpp"

namespace gridcast::launch {

// The text says why, and what to do.
struct NoInput : std::runtime_error {
  explicit NoInput(const std::string& why)
      : std::runtime_error("gridcast: rank 0 cannot have its standard input, since " + why + "\n") {
  }
};

class StandardInput {
 public:
  static StandardInput& of_this_process();

  // Adds what another machine knows of rank 0's input, and gives all that this process knows.
  InputFacts learn(const InputFacts& heard = {});
  // From now on learn() tells of this input, though rank 0 is elsewhere and has not read it.
  // But an input that is known to be empty stays so.
  void offer();
  InputFacts as_offered();
  bool is_empty() { return own_facts().state == InputFacts::State::empty; }
  bool has_bytes() { return own_facts().state >= InputFacts::State::unread; }
  // Whether too little of a pipe has come yet to tell if it is what rank 0 has had.
  bool is_late();
  bool is_another(const InputFacts& known);  // Than the one that rank 0 has read.
  bool has_failed() { return stream_ && stream_->progress().has_failed; }
  // For a life of rank 0. If this is not its input, but it has never read any, the result is empty.
  // Throws NoInput or std::system_error.
  os::Descriptor open_afresh();
  off_t first_offset() const { return first_offset_; }  // Negative unless it is a file.
  void drain();                                         // As KeptStream's.

 private:
  StandardInput();
  InputFacts own_facts(std::size_t head_size = KeptStream::kHeadBytes);

  off_t first_offset_ = -1;
  std::optional<off_t> file_size_;
  std::string file_head_;
  std::uint64_t file_checksum_ = 0;
  std::pair<std::size_t, std::uint64_t> first_bytes_;  // How many of a file's, and their checksum.
  std::optional<KeptStream> stream_;
  bool is_terminal_ = false;

  std::mutex mutex_;  // For the rest.
  InputFacts known_;
  bool is_offered_ = false;
  bool was_given_ = false;
};

}  // namespace gridcast::launch
