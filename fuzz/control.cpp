// A real control plane, whose peers say anything behind valid encryption while backends ask for things.
// Every request still gets one reply, in time.
#include <set>

#include "control/control_plane.h"
#include "control/messages.h"
#include "fuzz/small_mesh.h"
#include "fuzz/trunk_tap.h"
#include "store/memory_store.h"

namespace tw {
namespace {

constexpr int kActsMax = 100;
constexpr RelayId kSelf{1};

enum class Act : std::uint8_t { kSay, kAsk, kRun, kFillDisk, kLast = kFillDisk };

class Host : public ControlHost {
 public:
  Host() {
    for (const RelayId peer : {RelayId{2}, RelayId{3}})
      peers_.emplace_back(three_relays(), Peer{peer, kControlPort});
  }

  void act(FuzzedDataProvider& input) {
    switch (take_enum<Act>(input)) {
      case Act::kSay:
        return say(input);
      case Act::kAsk:
        unanswered_.insert(++requests_);
        return plane_.ask(requests_, take_request(input), now_);
      case Act::kRun:
        return run_for(take_duration(input, 12));
      case Act::kFillDisk:
        return disk_.set_full(input.ConsumeBool());
    }
  }

  void await_replies() {
    for (const Instant deadline = now_ + kRequestTimeout + 1s; !unanswered_.empty(); run_for(250ms)) {
      TW_CHECK(now_ < deadline);
    }
  }

 private:
  ByteSpan datagram(const Address& to, std::size_t size, Instant /*not_after*/) override {
    return sent_.emplace_back(to.ip[15] - 2, Bytes(size)).second;
  }
  void flush() override {}
  void order(PortIndex /*shard*/, Order /*order*/) override {}
  void store(store::Job job) override { jobs_.push_back(std::move(job)); }
  void reply(RequestId id, Reply /*reply*/) override { TW_CHECK(unanswered_.erase(id) == 1); }
  void remember(Lineage /*lineage*/) override {}
  void log(Severity /*severity*/, std::string_view /*line*/) override {}

  static Request take_request(FuzzedDataProvider& input) {
    const request::Create create{.players = {{.name = "a", .rtt_ms = {{"b", 10}, {"c", 20}}}}};
    request::Create keyed = create;
    keyed.once = request::Create::Once{};
    const std::array<Request, 7> requests{
        create, request::LookUp{}, request::End{}, request::ReadResult{}, request::Status{}, request::Drain{},
        keyed};
    return requests[input.ConsumeIntegralInRange<std::size_t>(0, requests.size() - 1)];
  }

  /// Mutation would never guess a question's number or the mesh's layout, so they are copied from what
  /// the plane has said.
  void make_relevant(control::Message& message, std::size_t question_age) const {
    const auto fill = [&](auto& fields) {
      if constexpr (requires { fields.question; }) {
        if (question_age < questions_.size()) fields.question = questions_.rbegin()[question_age];
      }
      if constexpr (requires { fields.layout; }) fields.layout += layout_;
      if constexpr (requires { fields.beacon; }) fields.beacon.layout += layout_;
      if constexpr (requires { fields.probe_run; }) fields.probe_run ^= run_;
    };
    std::visit(fill, message);
  }

  void say(FuzzedDataProvider& input) {
    TrunkTap& peer = peers_[input.ConsumeBool() ? 1 : 0];
    const Bytes bytes = take_encoded<control::Message>(input);
    std::optional<control::Message> message = decode_stable<control::Message>(bytes);
    if (message) make_relevant(*message, input.ConsumeIntegral<std::uint8_t>());
    const Bytes said = message ? encode(control::kMessageVersion, *message) : bytes;
    for (Bytes& datagram : peer.write({kSelf, kControlPort}, said)) plane_.receive(datagram, now_, now_);
  }

  void overhear(ByteView bytes) {
    const auto note = [&](const auto& fields) {
      if constexpr (requires { fields.question; }) questions_.push_back(fields.question);
      if constexpr (requires { fields.beacon; }) layout_ = fields.beacon.layout;
      if constexpr (requires { fields.beacon; }) run_ = static_cast<std::uint16_t>(fields.beacon.run);
    };
    std::visit(note, decode<control::Message>(bytes.subspan(1)).value());
  }

  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ = std::min(plane_.run(now_), end);
      for (store::Outcome& outcome : disk_.execute(std::exchange(jobs_, {})))
        plane_.stored(std::move(outcome), now_);
      for (auto& [peer, datagram] : std::exchange(sent_, {})) {
        for (const ByteView message : peers_.at(peer).read(datagram)) overhear(message);
      }
    }
  }

  Instant now_{1h};
  ControlPlane plane_{{.self = kSelf}, three_relays(), games(), *this, now_};
  MemoryStore disk_;
  std::vector<store::Job> jobs_;
  std::deque<TrunkTap> peers_;
  std::vector<std::pair<std::size_t, Bytes>> sent_;
  std::vector<control::Question> questions_;
  std::uint64_t layout_ = 0;
  std::uint16_t run_ = 0;
  RequestId requests_ = 0;
  std::set<RequestId> unanswered_;
};

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  Host host;
  for (int acts = 0; acts < kActsMax && input.remaining_bytes() > 0; ++acts) host.act(input);
  host.await_replies();
}

}  // namespace tw
