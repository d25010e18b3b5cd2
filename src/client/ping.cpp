#include "client/ping.h"

namespace tw::client {
namespace {

constexpr unsigned kAnswersWanted = 3;
constexpr unsigned kRoundsMax = 10;
constexpr Duration kRoundGap = 100ms;
constexpr Duration kGiveUpAfter = 2s;

}  // namespace

Ping::Ping(Ticket ticket, const tw_transport& transport, const Secret& seed)
    : ticket_(std::move(ticket)),
      network_(transport),
      random_(seed),
      connection_{std::max<std::uint64_t>(random_(), 1)} {
  for (const TicketRelay& relay : ticket_.relays) {
    const auto is_its = [&](const tw_site_rtt& site) { return relay.site == site.site; };
    const auto site = static_cast<std::size_t>(std::ranges::find_if(sites_, is_its) - sites_.begin());
    if (site == sites_.size()) {
      sites_.push_back({relay.site.c_str(), -1});
      addresses_.emplace_back();
    }
    addresses_[site].push_back(relay.address);
  }
  answers_.resize(sites_.size());
}

bool Ping::update(Instant now) {
  started_at_ = std::min(started_at_, now);
  network_.read(now, [this](ByteView datagram, Instant arrived) { receive(datagram, arrived); });
  if (now >= started_at_ + kGiveUpAfter || std::ranges::min(answers_) >= kAnswersWanted) return false;
  if (now >= round_at_ && rounds_ < kRoundsMax) send_round(now);
  return true;
}

void Ping::start_over(const tw_transport& transport) {
  network_ = Network(transport);
  unanswered_.clear();
  rounds_ = 0;
  started_at_ = kNever;
}

void Ping::send_round(Instant now) {
  for (std::size_t site = 0; site < sites_.size(); ++site) {
    if (answers_[site] >= kAnswersWanted) continue;
    Hello hello{ticket_.match, ticket_.player, connection_, next_tag_++};
    random_.fill(hello.nonce);
    // A site's relays take turns, so that one that is down does not hide the site.
    network_.send(0, addresses_[site][rounds_ % addresses_[site].size()], write_hello(hello, ticket_.key));
    unanswered_.push_back({hello, site, now});
  }
  ++rounds_;
  round_at_ = now + kRoundGap;
}

void Ping::receive(ByteView datagram, Instant arrived) {
  const auto answered = std::ranges::find_if(unanswered_, [&](const Try& one) {
    return datagram.size() > 1 && datagram[1] == one.hello.tag &&
           read_welcome(datagram, one.hello, ticket_.key);
  });
  if (answered == unanswered_.end()) return;
  const auto rtt_us =
      static_cast<std::int32_t>(to_us(std::clamp<Duration>(arrived - answered->sent, 0s, 10s)));
  std::int32_t& least_us = sites_[answered->site].rtt_us;
  if (answers_[answered->site]++ == 0 || rtt_us < least_us) least_us = rtt_us;
  unanswered_.erase(answered);
}

}  // namespace tw::client
