# New nodes inherited the zone of another

Found by an independent tester (a model). After a restore all nodes had one zone, and the documented step then kept them
from starting.

The issuer copied the zone of its template. It now writes none. Shown by `TestIssuedNodesInheritNoZone`.

Cost: none.
