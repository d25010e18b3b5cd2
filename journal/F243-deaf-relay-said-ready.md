# A relay that had heard nobody said that it was ready (F243)

A restarted relay that no UDP reached answered every creation and look-up with 503, and `/readyz` with 200. So a balancer kept it, and a rolling upgrade went on to the next site.
`ready` meant "has tried every peer". It now also takes one answer, unless the mesh file lists nobody else.

| Option | Why not |
|---|---|
| Excuse the first relay of a mesh | It cannot tell itself from a deaf one. An empty disk is no sign either: a replaced machine has one too, and is the likeliest to be deaf. |
| Not ready whenever no peer is up | The last survivor of a small mesh can still give out results that it knows two homes saved. Behind a Kubernetes Service, nothing could reach it. |

The price: a script that starts a mesh's first relay and waits for it before starting the second now waits for good. The changelog says so, and the StatefulSet starts its pods together.
