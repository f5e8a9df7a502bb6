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
  static constexpr const char* kNotAsBefore =
      "this machine's is not the one that it has read before. Give every machine the same. A named "
      "run takes another after `gridcast create --from-checkpoint`";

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
  bool has_differed();  // A pipe that open_afresh() gave has turned out not to be rank 0's.
  // For a life of rank 0. If this is not its input, but it has never read any, the result is empty.
  // Throws NoInput or std::system_error.
  os::Descriptor open_afresh();
  off_t first_offset() const { return first_offset_; }  // Negative unless it is a file.
  void drain();                                         // As KeptStream's.

 private:
  StandardInput();
  bool has_file_changed() const;
  InputFacts own_facts(std::size_t head_size = KeptStream::kHeadBytes);

  off_t first_offset_ = -1;
  std::optional<off_t> file_size_;
  std::string file_head_;
  std::uint64_t file_checksum_ = 0;
  std::pair<std::size_t, std::uint64_t> first_bytes_;  // How many of a file's, and their checksum.
  InputPrefix whole_file_;
  timespec file_changed_at_{};
  std::optional<KeptStream> stream_;
  bool is_terminal_ = false;

  std::mutex mutex_;  // For the rest.
  InputFacts known_;
  bool is_offered_ = false;
  bool was_given_ = false;
  bool has_file_differed_ = false;
};

}  // namespace gridcast::launch
