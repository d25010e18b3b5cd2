# Yours, made as docs/containers.md says, with your games in it.
image: ""

# A Secret with the keys `secret`, `token`, and the API's `tls.crt` and `tls.key`.
secretName: tidewater

# Begin with four. With only three relays, a match can be lost while one of them restarts. For example:
#   - name: frankfurt
#     id: 1                                 # of its listed relay. Never give it to another.
#     address: frankfurt.play.example.net   # where players and relays reach that relay's node
#     nodeSelector: {topology.kubernetes.io/zone: eu-central-1a}
#     listedNodeSelector: {}                # further labels of the node that has that address
#     elsewhere: false                      # true if another cluster runs the site
#     siteId: frankfurt                     # its first name. Needed only once `name` has changed.
#   - {name: london, id: 2, address: london.play.example.net, nodeSelector: {topology.kubernetes.io/zone: eu-west-2a}}
#   - {name: paris, id: 3, address: paris.play.example.net, nodeSelector: {topology.kubernetes.io/zone: eu-west-3a}}
#   - {name: milan, id: 4, address: milan.play.example.net, nodeSelector: {topology.kubernetes.io/zone: eu-south-1a}}
sites: []

# More of the mesh file: keys such as `seats = 5`, and then tables such as `[[games]]`.
meshFile: ""

# On the node. A relay uses threads + 1 UDP ports from this one.
port: 7000
apiPort: 7080

listed:
  threads: 3
  memory: 8Gi
  storage: 50Gi

joined:
  threads: 7
  memory: 16Gi
  # The key of the Secret that they take the mesh's secret from. During a rotation it must hold both, a line each.
  secretKey: secret
  # As a listed relay logs it. If it is empty, each trusts the first answer that it gets.
  publicKey: ""
  minRelays: 1
  maxRelays: 20
  # Prints the address at which players and relays reach the node. Replace it where a node's own address is private.
  addressCommand: echo "$HOST_IP"
