#include "bootstrap/handshake.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <asio/co_spawn.hpp>
#include <asio/use_future.hpp>

#include "config/one_time_key.hpp"
#include "os/descriptor.hpp"

namespace gridcast::bootstrap {
namespace {

using config::Digest;

struct Opening {
  std::array<char, 8> protocol = {'g', 'r', 'i', 'd', 'c', 's', 't', '3'};
  Digest nonce{};
};

// The test is the callee, and so sees all that crosses the wire.
class ACallersHandshake : public testing::Test {
 protected:
  Digest secret_after(const Digest& callees_nonce) {
    std::array<int, 2> ends{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    const os::Descriptor callee(ends[1]);
    asio::io_context context;
    Socket socket(context, Protocol(AF_UNIX, 0), ends[0]);
    Opening opening{.nonce = callees_nonce};
    EXPECT_EQ(::write(callee.get(), &opening, sizeof(opening)), sizeof(opening));
    Handshake handshake(socket, key, Handshake::Role::caller);
    auto traded = asio::co_spawn(context, handshake.trade_nonces(), asio::use_future);
    context.run();
    traded.get();
    EXPECT_EQ(::read(callee.get(), &opening, sizeof(opening)), sizeof(opening));
    callers_nonce = opening.nonce;
    return handshake.outgoing_secret();
  }

  // From both nonces, the caller's role, and whatever else one may know.
  Digest worked_out(const Digest& callees_nonce, std::span<const unsigned char> more) const {
    std::vector<unsigned char> known(callers_nonce.begin(), callers_nonce.end());
    known.insert(known.end(), callees_nonce.begin(), callees_nonce.end());
    known.push_back(static_cast<unsigned char>(Handshake::Role::caller));
    known.insert(known.end(), more.begin(), more.end());
    return key.derive("frames", std::as_bytes(std::span(known)));
  }

  config::Key key = config::Key::of_secret("any secret will do for this test");
  Digest callers_nonce{};
};

TEST_F(ACallersHandshake, GivesASecretThatTheKeyAndARecordingDoNot) {
  const config::OneTimeKey callees;
  const Digest secret = secret_after(callees.public_half());
  EXPECT_NE(secret, worked_out(callees.public_half(), {}));
  EXPECT_EQ(secret, worked_out(callees.public_half(), callees.shared_with(callers_nonce).value()));
}

TEST_F(ACallersHandshake, RefusesANonceThatWouldShareNoSecret) {
  EXPECT_THROW(secret_after(Digest{}), HandshakeError);
}

}  // namespace
}  // namespace gridcast::bootstrap
