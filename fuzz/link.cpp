// Datagrams from someone without the key: every reader takes them safely, and none believes them.
#include "protocol/link.h"

#include "fuzz/fuzz.h"
#include "protocol/unlinked.h"

namespace tw {
namespace {

constexpr Secret kKey{1};

template <class Header>
void try_to_open(Bytes datagram) {
  const std::optional<Header> header = Header::peek(datagram);
  if (!header) return;
  Opener opener(kKey);
  TW_CHECK(!opener.open(header->number, datagram, Header::kBytes) && opener.end() == 0);
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  const Bytes datagram = input.ConsumeRemainingBytes<std::uint8_t>();
  TW_CHECK(!hello_is_authentic(datagram, kKey) && !read_welcome(datagram, {}, kKey));
  try_to_open<UpHeader>(datagram);
  try_to_open<DownHeader>(datagram);
  TW_CHECK(!open_unlinked(datagram, kKey));
  TW_CHECK(open_unlinked(write_unlinked({}, datagram, kKey), kKey) == datagram);
  if (const std::optional<Hello> hello = peek_hello(datagram)) {
    const Bytes answer = write_welcome({}, *hello, kKey);
    TW_CHECK(answer.size() <= datagram.size() && read_welcome(answer, *hello, kKey));
  }
}

}  // namespace tw
