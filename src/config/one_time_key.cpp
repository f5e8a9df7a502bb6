#include "config/one_time_key.hpp"

#include <sodium.h>

#include "base/invariant.hpp"

namespace gridcast::config {

static_assert(sizeof(Digest) == crypto_scalarmult_BYTES);

OneTimeKey::OneTimeKey() {
  GRIDCAST_ASSERT(crypto_scalarmult_base(public_half_.data(), private_half_.data()) == 0);
}

OneTimeKey::~OneTimeKey() { sodium_memzero(private_half_.data(), private_half_.size()); }

std::optional<Digest> OneTimeKey::shared_with(const Digest& theirs) const {
  Digest shared{};
  if (crypto_scalarmult(shared.data(), private_half_.data(), theirs.data()) != 0)
    return std::nullopt;
  return shared;
}

}  // namespace gridcast::config
