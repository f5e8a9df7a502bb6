#include "transport/frame_cipher.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/invariant.hpp"

namespace gridcast::transport {
namespace {

// OpenSSL rather than libsodium, because its Poly1305 is three times as fast
// (journal/decisions/signing.md). Gridcast links a private copy. That copy must not read the
// machine's configuration, and must not clean up at exit, when the progress thread still sends.
const EVP_CIPHER* algorithm() {
  static const EVP_CIPHER* const fetched = [] {
    OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr);
    return EVP_CIPHER_fetch(nullptr, "ChaCha20-Poly1305", nullptr);
  }();
  return fetched;
}

}  // namespace

FrameCipher::FrameCipher(const FrameKey& key)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), encrypts_(key.encrypt) {
  GRIDCAST_ASSERT(context_ && algorithm() != nullptr);
  GRIDCAST_ASSERT(
      EVP_CipherInit_ex2(context_.get(), algorithm(), key.secret.data(), nullptr, 1, nullptr) == 1);
}

AuthenticationTag FrameCipher::seal(std::initializer_list<std::span<const std::byte>> parts,
                                    std::byte* out) {
  start(true);
  for (const std::span<const std::byte> part : parts) {
    add(part, out);
    if (encrypts_) out += part.size();
  }
  AuthenticationTag tag{};
  GRIDCAST_ASSERT(finish());
  GRIDCAST_ASSERT(
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool FrameCipher::open(std::span<std::byte> bytes, AuthenticationTag tag) {
  start(false);
  GRIDCAST_ASSERT(
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1);
  add(bytes, bytes.data());
  return finish();
}

void FrameCipher::start(bool sealing) {
  const std::array<std::uint64_t, 2> nonce = {count_++, 0};  // Its first 12 bytes are used.
  const auto* const bytes = reinterpret_cast<const unsigned char*>(nonce.data());
  GRIDCAST_ASSERT(
      EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, bytes, sealing ? 1 : 0, nullptr) == 1);
}

// With no place for output, OpenSSL takes the bytes as additional data.
void FrameCipher::add(std::span<const std::byte> bytes, std::byte* out) {
  if (bytes.empty()) return;
  int written = 0;
  GRIDCAST_ASSERT(EVP_CipherUpdate(context_.get(),
                                   encrypts_ ? reinterpret_cast<unsigned char*>(out) : nullptr,
                                   &written, reinterpret_cast<const unsigned char*>(bytes.data()),
                                   static_cast<int>(bytes.size())) == 1);
}

bool FrameCipher::finish() {
  int written = 0;
  return EVP_CipherFinal_ex(context_.get(), nullptr, &written) == 1;
}

}  // namespace gridcast::transport
