// Datagrams between control ports that may not know each other's ids, and so have no trunk.
//
// Each has a key of its own, from the mesh's secret and a random salt. One that cannot be opened is answered
// with a bare header, which is shorter, and has the same form in every release.
#pragma once

#include "base/outlet.h"
#include "control/joining/messages.h"
#include "protocol/pieces.h"

namespace tw::joining {

inline constexpr std::size_t kMessageBytesMax = 64 * 1024;

struct Envelope {
  std::uint64_t question = 0;  ///< An answer has that of what it answers. 0 if none is wanted.
  Secret secret{};
  Message message;
};

/// A bare header. Anybody who saw the question could have sent it.
struct Bounce {
  std::uint64_t question = 0;
  std::string why;
  std::optional<Secret> retirement{};  ///< See Rotation. It follows the header only within one release.
};

/// It is from another release, or was sealed with another secret.
struct Unopened {
  std::uint64_t question = 0;
  bool of_our_release = false;
};

[[nodiscard]] bool is_envelope(ByteView datagram);
/// `number` counts the sender's messages that may need several datagrams.
void post(const Envelope& envelope, const Address& to, Random& random, Outlet& outlet,
          std::uint32_t number = 0);
void bounce(const Unopened& unopened, const Address& to, Outlet& outlet,
            const std::optional<Secret>& retirement = {});

class EnvelopeReader {
 public:
  /// Nothing, if it is malformed or only a piece of a message.
  using Outcome = std::variant<std::monostate, Envelope, Bounce, Unopened>;

  [[nodiscard]] Outcome read(ByteView datagram, const Secret& secret,
                             const std::optional<Secret>& other_secret = {});

 private:
  std::optional<Message> assemble(std::uint64_t question, ByteView payload);

  std::uint64_t question_ = 0;  ///< Whose answers are being put together.
  Assembler assembler_;
};

}  // namespace tw::joining
