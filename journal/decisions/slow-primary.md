# A slow primary hands over
