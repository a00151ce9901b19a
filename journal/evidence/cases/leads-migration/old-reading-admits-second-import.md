Four operators serve two pools, and are away while the first imports keys. They cannot read on, and the second pool imports the keys to them.
