#include "shard/peers/vouching.h"

#include "shard/peers/messages.h"
#include "trunk/trunks.h"

namespace tw {

void vouch_for(const Company& company, const Secret& seed, Outlet& outlet, Instant now) {
  // As the control plane, so that the peers' accounts of the shard's own trunks are not disturbed.
  Trunks trunks(company.view->mesh, {company.self.relay, kControlPort}, seed, outlet);
  trunks.introduce_all(*company.view);
  const Bytes word = encode(between::Message{between::Vouch{company.self.port}});
  for (const Peer peer : company.peers) trunks.send(peer, word);
  trunks.flush(now);
}

}  // namespace tw
