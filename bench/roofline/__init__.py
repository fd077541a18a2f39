"""How far the main job is from what the machine allows.

`limits` measures the machine. `demand` counts what any system must read and send for the standard load, and `tree`
carries just that. `compare` runs the tree and Livesteer in turn, and `boundary` times a rank's calls with cold caches.
"""
