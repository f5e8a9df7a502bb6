// One end of an X25519 exchange. What it shares with the other end cannot be worked out from a
// recording of both public halves, even by a holder of the job's key.
#pragma once

#include <optional>

#include "config/key.hpp"

namespace gridcast::config {

class OneTimeKey {
 public:
  OneTimeKey();
  ~OneTimeKey();  // Wipes the private half.
  OneTimeKey(const OneTimeKey&) = delete;
  OneTimeKey& operator=(const OneTimeKey&) = delete;

  const Digest& public_half() const { return public_half_; }
  // Nothing if `theirs` is one of the few points from which anybody could tell the result.
  std::optional<Digest> shared_with(const Digest& theirs) const;

 private:
  Digest private_half_ = random_digest();
  Digest public_half_{};
};

}  // namespace gridcast::config
